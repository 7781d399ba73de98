//! A cluster that has been used before.
//!
//! The checker explains every balance from an empty ledger, so it is given the earlier commits too,
//! as their parties show them. Ids and lot labels are taken for ever, so the trace gets new ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::{Client, Profile, Registry};
use cluster::Cluster;
use futures::{TryStreamExt, future::try_join_all};
use ledger::{Offset, Outcome};
use smol_str::SmolStr;

use super::ReplayError;
use super::context::{Host, persist};
use super::names::{Ids, Names};
use crate::trace::{Instrument, InstrumentKind, Leg, Participant, Party, PartyId, Trade, World};

/// Adds all that the cluster has and the trace does not, since earlier trades may name it.
pub fn widen(world: &mut World, cluster: &Cluster, registry: &Registry) {
    for host in &cluster.participants {
        let replicas = cluster.replicas_of(&host.name).count() as u8;
        let participant = world.participant_id(&host.name).unwrap_or_else(|| {
            world.add_participant(Participant { name: host.name.clone(), replicas })
        });
        world.set_replicas(participant, replicas);
        for name in &host.parties {
            if world.party_id(name).is_none() {
                world.add_party(Party { name: name.clone(), participant });
            }
        }
    }
    for (name, listing) in registry.directory.instruments.iter() {
        let kind = match listing.kind {
            cluster::InstrumentKind::Cash => InstrumentKind::Cash,
            cluster::InstrumentKind::Bond => InstrumentKind::Bond,
            cluster::InstrumentKind::Fund => InstrumentKind::Fund,
            cluster::InstrumentKind::Equity => InstrumentKind::Equity,
        };
        if let (None, Some(issuer)) =
            (world.instrument_id(name.as_str()), world.party_id(listing.issuer.as_str()))
        {
            world.add_instrument(Instrument { name: name.into(), kind, issuer });
        }
    }
}

/// The whole registry of a running cluster, from whichever participant answers first.
pub async fn registry_of(cluster: &Cluster) -> Result<Arc<Registry>, ReplayError> {
    let reach = async |host: &cluster::Participant| {
        let profile = Profile::load(cluster.participant_profile(&host.name))?;
        let client = Client::connect(&profile).await?;
        client.offset().await.map(|_| client)
    };
    let fetch = async {
        let tries = cluster.participants.iter().map(|host| Box::pin(reach(host)));
        let client = futures::future::select_ok(tries).await?.0;
        client.registry().await
    };
    fetch.await.map_err(|problem: ledger::Problem| {
        ReplayError::new("NOT_READY", format!("no participant gives the registry: {problem}"))
    })
}

/// What the ledger had done before the driver came.
#[derive(Default)]
pub struct Earlier {
    pub until: Offset,
    pub commits: Vec<Trade>,
    /// Whether any trade had an outcome, if only an abort.
    pub was_used: bool,
}

type Legs = BTreeMap<(PartyId, SmolStr), Vec<Leg>>;

impl Earlier {
    pub async fn read(world: &World, hosts: &[Host]) -> Result<Self, ReplayError> {
        let failed = |problem| ReplayError::call("read the cluster's history", &problem);
        let offsets = hosts.iter().map(|host| persist(|| host.any.client.offset()));
        let until = try_join_all(offsets).await.map_err(failed)?.into_iter().max();
        let until = until.unwrap_or_default();
        let (names, ids) = (Names::of(world), Ids(world));

        // Each leg has one issuer, so the issuers' views add up to each trade exactly once.
        let issued = world.party_ids().map(async |party| {
            let client = &hosts[world[party].participant.index()].any.client;
            let mut batches = client.follow(&names.party(party), Offset::ZERO);
            let (mut legs, mut was_used) = (Legs::new(), false);
            while let Some(batch) = batches.try_next().await.map_err(failed)? {
                for update in batch.updates.into_iter().filter(|update| update.offset <= until) {
                    was_used = true;
                    if update.outcome == Outcome::Committed {
                        keep_issued(ids, party, update, &mut legs).map_err(|stranger| {
                            let message =
                                format!("the cluster's file lacks {stranger}. Update it.");
                            ReplayError::new("CLUSTER_DOES_NOT_FIT", message)
                        })?;
                    }
                }
                if batch.offset >= until {
                    break;
                }
            }
            Ok::<_, ReplayError>((legs, was_used))
        });

        let (mut whole, mut was_used) = (Legs::new(), false);
        for (legs, has_updates) in try_join_all(issued).await? {
            was_used |= has_updates;
            legs.into_iter().for_each(|(key, legs)| whole.entry(key).or_default().extend(legs));
        }
        let trade = |((submitter, id), legs): (_, Vec<Leg>)| Trade {
            id,
            at_ms: 0.0,
            submitter,
            blind: false,
            settle_by_ms: None,
            controls: Default::default(),
            optimal: None,
            legs: legs.into(),
        };
        Ok(Self { until, commits: whole.into_iter().map(trade).collect(), was_used })
    }
}

fn keep_issued(
    ids: Ids,
    party: PartyId,
    update: ledger::Update,
    kept: &mut Legs,
) -> Result<(), String> {
    let key = (ids.party(&update.submitter)?, SmolStr::from(update.trade_id.as_str()));
    for leg in update.legs {
        let leg = ids.leg(leg)?;
        if ids.0[leg.instrument].issuer == party {
            kept.entry(key.clone()).or_default().push(leg);
        }
    }
    Ok(())
}
