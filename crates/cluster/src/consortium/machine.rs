//! The machines of a consortium, and how a node that is placed on one gets its addresses.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use ledger::Party;
use serde::{Deserialize, Serialize};

use super::checks::check_name;
use crate::{Address, Consortium, Endpoint, Node, ObjectStoreConfig};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub name: String,
    /// The host name or IP address at which the others reach it.
    pub address: String,
    /// A data centre or zone. Members read from a sequencer in their own.
    pub site: String,
    /// Where its nodes listen. Without it, at `address` if that is an IP address, or else at all.
    pub listen: Option<IpAddr>,
}

impl Machine {
    /// Gives a bare port this machine's address, and leaves a whole address as it is.
    fn place(&self, endpoint: &mut Endpoint) -> Result<(), String> {
        let Some(port) = endpoint.bare_port() else { return Ok(()) };
        let advertised = match self.address.parse::<IpAddr>() {
            Ok(ip) => Address::from(SocketAddr::from((ip, port))),
            Err(_) => format!("{}:{port}", self.address).parse().map_err(|_| {
                format!("machine `{}` has no usable address. Give a host alone.", self.name)
            })?,
        };
        let listen = self.listen.or(advertised.ip()).unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        *endpoint = Endpoint { advertised, listen: SocketAddr::new(listen, port).into() };
        Ok(())
    }
}

impl Consortium {
    /// Turns every bare port into an address on its node's machine.
    pub(crate) fn placed(mut self) -> Result<Self, String> {
        let machines = std::mem::take(&mut self.machines);
        let mut names = BTreeSet::new();
        for Machine { name, .. } in &machines {
            // It becomes a folder's name, for which a party's spelling is safe.
            check_name::<Party>("a machine", name)?;
            if !names.insert(name) {
                return Err(format!("machine `{name}` is listed twice. Remove one."));
            }
        }
        let servers = self.sequencers.iter_mut().chain(&mut self.object_servers);
        let servers = servers.map(|it| (&it.machine, vec![&mut it.address, &mut it.health]));
        let mediators = self.mediators.iter_mut().map(|it| (&it.machine, vec![&mut it.health]));
        let replicas = self.participants.iter_mut().flat_map(|plan| &mut plan.replicas);
        let replicas = replicas.map(|it| (&it.machine, vec![&mut it.api, &mut it.health]));
        for (name, endpoints) in servers.chain(mediators).chain(replicas) {
            let Some(name) = name else { continue };
            let machine = machines.iter().find(|machine| machine.name == *name);
            let machine =
                machine.ok_or(format!("there is no machine `{name}`. Add a [[machine]]."))?;
            endpoints.into_iter().try_for_each(|endpoint| machine.place(endpoint))?;
        }
        Ok(Self { machines, ..self })
    }

    pub(crate) fn check_machines(&self) -> Result<(), String> {
        let has_servers = !self.object_servers.is_empty();
        if has_servers && self.objects.is_some() {
            return Err("there are both `objects` and an [[object_server]]. Keep one.".to_owned());
        }
        if self.machines.is_empty() {
            return Ok(());
        }
        self.check_all_are_placed()?;
        match &self.objects {
            Some(ObjectStoreConfig::S3 { .. }) => Ok(()),
            Some(ObjectStoreConfig::Directory { path }) if path.is_absolute() => Ok(()),
            None if has_servers => Ok(()),
            _ => Err("the machines share no object store. Set `objects` to a bucket or a share's \
                      absolute path, or add an [[object_server]]."
                .to_owned()),
        }
    }

    pub(crate) fn check_all_are_placed(&self) -> Result<(), String> {
        if let Some(Node { name, .. }) = self.nodes().iter().find(|it| it.machine.is_none()) {
            return Err(format!("{name} has no `machine`. Say where every node runs."));
        }
        Ok(())
    }

    /// A sequencer replica in the node's own site. If there are several, `turn` chooses.
    pub(crate) fn sequencer_near(&self, node: &Node, turn: usize) -> Option<u8> {
        let site_of = |name: &Option<String>| {
            self.machines.iter().find(|it| Some(&it.name) == name.as_ref()).map(|it| &it.site)
        };
        let site = site_of(&node.machine)?;
        let near = (0..).zip(&self.sequencers).filter(|(_, it)| site_of(&it.machine) == Some(site));
        let near: Vec<u8> = near.map(|(replica, _)| replica).collect();
        near.get(turn.checked_rem(near.len())?).copied()
    }
}
