//! What makes a consortium valid. Each refusal says what to change in the file.

use std::collections::BTreeSet;
use std::str::FromStr;
use std::time::Duration;

use commit::Roster;
use ledger::{Instrument, Party, Problem};
use stream::MemberId;

use super::{Consortium, Endpoint, InstrumentPlan, ParticipantPlan};
use crate::{ClusterError, Node};

/// Not part of a file's own checks, since the records of an older ledger may name a smaller burst.
pub(crate) fn check_quota(member: &str, quota: stream::Quota) -> Result<(), ClusterError> {
    if quota.holds_overdraft() {
        return Ok(());
    }
    Err(ClusterError::config(format!(
        "the burst of `{member}` is {} bytes, and the last {} of a burst are kept for cancellations and \
         revocations. Give more than that.",
        quota.burst_bytes,
        stream::Quota::OVERDRAFT_BYTES
    )))
}

impl Consortium {
    /// Fills in the addresses that follow from the machines, and checks everything that the file's
    /// shape alone does not guarantee.
    pub(crate) fn checked(self) -> Result<Self, ClusterError> {
        let placed = self.placed().map_err(ClusterError::config)?;
        placed.check().map(|()| placed)
    }

    /// As [`Self::checked`], for some participants and their machines, without the rest of a consortium.
    pub(crate) fn checked_apart(self) -> Result<Self, ClusterError> {
        let placed = self.placed().map_err(ClusterError::config)?;
        let checked = placed.check_names().and_then(|()| placed.check_all_are_placed());
        checked.and_then(|()| placed.check_addresses()).map_err(ClusterError::config)?;
        Ok(placed)
    }

    fn check(&self) -> Result<(), ClusterError> {
        self.check_counts()
            .and_then(|()| self.check_machines())
            .and_then(|()| self.retention.check().map_err(|error| error.message))
            .and_then(|()| self.check_names())
            .and_then(|()| self.check_addresses())
            .and_then(|()| self.check_members_named())
            .map_err(ClusterError::config)
    }

    fn check_members_named(&self) -> Result<(), String> {
        let is_listed = |name: &String| self.participants.iter().any(|plan| plan.name == *name);
        if let Some(name) = self.netting_agent.as_ref().filter(|name| !is_listed(name)) {
            return Err(format!("the netting agent `{name}` is no participant. Name one."));
        }
        match self.quotas.keys().find(|name| !is_listed(name)) {
            Some(name) => Err(format!("`{name}` has a quota, and is no participant. Name one.")),
            None => Ok(()),
        }
    }

    fn check_counts(&self) -> Result<(), String> {
        let (sequencers, mediators) = (self.sequencers.len(), self.mediators.len());
        if !sequencer::REPLICA_COUNTS.contains(&sequencers) {
            return Err(format!("there are {sequencers} sequencers. List 4 or 6."));
        }
        if !(2..=Self::MAX_MEDIATORS).contains(&mediators) {
            return Err(format!("there are {mediators} mediators. List 2, or 3 for three sites."));
        }
        let most = usize::from(u16::MAX - MemberId::FIRST_PARTICIPANT.0);
        if !(1..=most).contains(&self.participants.len()) {
            let count = self.participants.len();
            return Err(format!("there are {count} participants. List from 1 to {most}."));
        }
        for ParticipantPlan { name, replicas, .. } in &self.participants {
            if !(1..=2).contains(&replicas.len()) {
                let count = replicas.len();
                return Err(format!("participant `{name}` has {count} replicas. List 1 or 2."));
            }
        }
        if !Roster::DECISION_TIMEOUTS
            .contains(&Duration::from_millis(self.decision_timeout_ms.into()))
        {
            return Err("decision_timeout_ms is out of range. Give from 500 to 60000.".to_owned());
        }
        Ok(())
    }

    fn check_names(&self) -> Result<(), String> {
        let mut parties = BTreeSet::new();
        for participant in &self.participants {
            // It becomes a folder's name, for which a party's spelling is safe.
            check_name::<Party>("a participant", &participant.name)?;
            for party in &participant.parties {
                check_name::<Party>("a party", party)?;
                if !parties.insert(party) {
                    return Err(format!("party `{party}` is listed twice. Give it one host."));
                }
            }
        }
        let mut nodes = BTreeSet::new();
        for Node { name, .. } in self.nodes() {
            if let Some(name) = nodes.replace(name) {
                return Err(format!("two nodes would be named `{name}`. Rename the participant."));
            }
        }
        let (mut instruments, mut isins) = (BTreeSet::new(), BTreeSet::new());
        for InstrumentPlan { name, issuer, isin, .. } in &self.instruments {
            if let Some(isin) = isin.as_ref().and_then(|it| isins.replace(it)) {
                return Err(format!("two instruments have the ISIN {isin}. Correct one."));
            }
            check_name::<Instrument>("an instrument", name)?;
            if !instruments.insert(name) {
                return Err(format!("instrument `{name}` is listed twice. Remove one."));
            }
            if !parties.contains(issuer) {
                return Err(format!(
                    "nobody hosts `{issuer}`, the issuer of `{name}`. Add it to a participant's parties."
                ));
            }
        }
        Ok(())
    }

    /// Listen addresses may repeat, since they can be on different machines.
    fn check_addresses(&self) -> Result<(), String> {
        let servers = self.sequencers.iter().chain(&self.object_servers);
        let servers = servers.flat_map(|plan| [&plan.address, &plan.health]);
        let mediators = self.mediators.iter().map(|plan| &plan.health);
        let replicas = self.participants.iter().flat_map(|participant| &participant.replicas);
        let replicas = replicas.flat_map(|plan| [&plan.api, &plan.health]);
        let mut seen = BTreeSet::new();
        for Endpoint { advertised, .. } in servers.chain(mediators).chain(replicas) {
            if advertised.ip().is_some_and(|ip| ip.is_unspecified()) {
                return Err(format!(
                    "nobody can dial {advertised}. Name its `machine`, or write {{ advertised = \"HOST:PORT\", listen = \"{advertised}\" }}."
                ));
            }
            if !seen.insert(advertised) {
                return Err(format!("{advertised} is listed twice. Give each its own port."));
            }
        }
        Ok(())
    }
}

pub(super) fn check_name<Name: FromStr<Err = Problem>>(
    kind: &str,
    name: &str,
) -> Result<(), String> {
    let wrong = |problem: Problem| format!("`{name}` cannot name {kind}. {}", problem.message);
    name.parse::<Name>().map(drop).map_err(wrong)
}
