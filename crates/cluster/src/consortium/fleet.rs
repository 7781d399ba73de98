//! Deals a consortium's nodes out to a list of machines.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::num::NonZero;
use std::path::Path;

use serde::Deserialize;

use crate::{
    ClusterError, Consortium, Endpoint, Machine, MediatorPlan, ObjectStoreConfig, Role, ServerPlan,
    files,
};

/// The machines that there are to be had. `examples/machines.toml` shows the format.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    /// Each machine's ports are counted up from here, two for a node.
    #[serde(default = "default_first_port")]
    first_port: NonZero<u16>,
    /// Without it, each machine that has the role `objects` serves a share of them.
    objects: Option<ObjectStoreConfig>,
    #[serde(rename = "machine")]
    machines: Vec<Offer>,
}

fn default_first_port() -> NonZero<u16> {
    const { NonZero::new(7000).unwrap() }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Offer {
    name: String,
    address: String,
    site: String,
    listen: Option<IpAddr>,
    /// What may run on it.
    roles: Vec<Role>,
    /// Only their proportions count.
    cores: Option<NonZero<u32>>,
}

impl Fleet {
    pub fn load(path: &Path) -> Result<Self, ClusterError> {
        files::read_toml(path)
    }

    /// Six or four if so many machines may run one, and otherwise three.
    pub fn sequencer_count(&self) -> usize {
        let machines = self.offers(Role::Sequencer).count();
        [6, 4].into_iter().find(|count| *count <= machines).unwrap_or(3)
    }

    /// Moves every node of `consortium` to one of these machines. The replicas of a node get
    /// different sites, or failing that different machines. Three sites get a mediator each. Participants go busiest first, by
    /// `traffic`, each to the machine that then has least for each core.
    pub fn spread(
        &self,
        mut consortium: Consortium,
        traffic: impl Fn(&str) -> u64,
    ) -> Result<Consortium, ClusterError> {
        let machine =
            |Offer { name, address, site, listen, .. }| Machine { name, address, site, listen };
        consortium.machines = self.machines.iter().cloned().map(machine).collect();
        consortium.objects = self.objects.clone();
        let mut dealer = Dealer { fleet: self, traffic: BTreeMap::new(), ports: BTreeMap::new() };

        // A sequencer or a mediator sees every trade, at a fraction of a participant's cost.
        let all: u64 = consortium.participants.iter().map(|plan| traffic(&plan.name)).sum();
        let seats = dealer.deal(Role::Sequencer, consortium.sequencers.len(), all / 20)?;
        consortium.sequencers = seats.into_iter().map(Seat::into_server).collect();
        let sites = BTreeSet::from_iter(self.offers(Role::Mediator).map(|it| &it.site));
        let mediators = sites.len().min(Consortium::MAX_MEDIATORS).max(consortium.mediators.len());
        let seats = dealer.deal(Role::Mediator, mediators, all / 20)?.into_iter();
        consortium.mediators =
            seats.map(|it| MediatorPlan { machine: Some(it.machine), health: it.health }).collect();
        let servers = self.offers(Role::Objects).filter(|_| self.objects.is_none()).count();
        let seats = dealer.deal(Role::Objects, servers, 0)?;
        consortium.object_servers = seats.into_iter().map(Seat::into_server).collect();

        let mut participants: Vec<_> = consortium.participants.iter_mut().collect();
        participants.sort_by_key(|plan| std::cmp::Reverse(traffic(&plan.name)));
        for plan in participants {
            let seats = dealer.deal(Role::Participant, plan.replicas.len(), traffic(&plan.name))?;
            for (replica, Seat { machine, address, health }) in plan.replicas.iter_mut().zip(seats)
            {
                (replica.machine, replica.api, replica.health) = (Some(machine), address, health);
            }
        }
        consortium.clone().checked()?;
        Ok(consortium)
    }

    fn offers(&self, role: Role) -> impl Iterator<Item = &Offer> {
        self.machines.iter().filter(move |offer| offer.roles.contains(&role))
    }
}

struct Seat {
    machine: String,
    address: Endpoint,
    health: Endpoint,
}

impl Seat {
    fn into_server(self) -> ServerPlan {
        ServerPlan { machine: Some(self.machine), address: self.address, health: self.health }
    }
}

/// What each machine, by name, has been given so far.
struct Dealer<'a> {
    fleet: &'a Fleet,
    traffic: BTreeMap<&'a str, u64>,
    ports: BTreeMap<&'a str, u16>,
}

impl<'a> Dealer<'a> {
    fn deal(&mut self, role: Role, count: usize, traffic: u64) -> Result<Vec<Seat>, ClusterError> {
        // Even an idle node costs something, or all the idle ones would share one machine.
        let traffic = traffic + 1;
        let (mut taken, mut seats) = (Vec::<&Offer>::new(), Vec::new());
        for _ in 0..count {
            let free = self.fleet.offers(role).filter(|it| taken.iter().all(|t| t.name != it.name));
            let best = free.min_by_key(|offer| {
                let neighbours = taken.iter().filter(|taken| taken.site == offer.site).count();
                let load = self.traffic.get(&*offer.name).unwrap_or(&0) + traffic;
                (neighbours, load * 1024 / offer.cores.map_or(1, |cores| cores.get().into()))
            });
            let best = best.ok_or_else(|| {
                ClusterError::config(format!(
                    "too few machines have the role `{role}`. Give it to at least {count}."
                ))
            })?;
            *self.traffic.entry(&best.name).or_default() += traffic;
            let (address, health) = (self.port(best)?, self.port(best)?);
            seats.push(Seat { machine: best.name.clone(), address, health });
            taken.push(best);
        }
        Ok(seats)
    }

    fn port(&mut self, offer: &'a Offer) -> Result<Endpoint, ClusterError> {
        let used = self.ports.entry(&offer.name).or_default();
        let port = self.fleet.first_port.checked_add(*used).ok_or_else(|| {
            ClusterError::config(format!("{} has run out of ports. Lower first_port.", offer.name))
        })?;
        *used += 1;
        Ok(Endpoint::bare(port))
    }
}
