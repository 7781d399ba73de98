//! Marking a minority out, so that one member of a bare majority can vouch alone.
//!
//! A leader may propose one roster. A member that is *bound* gives no vote or acknowledgement to a replica that is out, and takes none.
//! One that has heard all members say so is *sealed*. Any member may begin *leaving* at any time, and is *released* once all have.
//! A disk keeps the stage, but not the seal. A member may also start on a copy of its disk from when it bound itself.

use super::{Action, Quorum, Replica, Role, State, Subject, Weakening};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Stage {
    #[default]
    Unaware,
    Bound,
    Sealed,
    Leaving,
    Released,
}

impl Stage {
    pub(super) fn on_disk(self) -> Self {
        if self == Self::Sealed { Self::Bound } else { self }
    }
}

impl Replica {
    pub(super) fn shuns(&self, other: &Self) -> bool {
        other.is_out && (Stage::Bound..Stage::Released).contains(&self.stage)
    }
}

impl Quorum {
    pub(super) fn roster_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let runs = |it: &usize| !state.replicas[*it].is_out && !state.replicas[*it].is_asking();
        for from in (0..self.replicas).filter(runs) {
            let own @ Replica { role, stage, term, .. } = state.replicas[from];
            if role == Role::Leader && state.roster_term == 0 && self.has_entry_of(&own, term) {
                actions.push(Action::ProposeRoster(from));
            }
            actions.extend((stage.on_disk() == Stage::Bound).then_some(Action::Leave(from)));
            let listeners = (0..self.replicas).filter(|to| *to != from && stage != Stage::Unaware);
            actions.extend(listeners.filter(runs).map(|to| Action::TellOfRoster { from, to }));
        }
    }

    /// To have a leader's entries is to know how far it has used its lease.
    fn has_entry_of(&self, own: &Replica, term: u8) -> bool {
        own.term == term && (own.log | own.leases >= 1 << term || self.subject == Subject::Head)
    }

    pub(super) fn take_stage(&self, state: &mut State, seat: usize, stage: Stage) {
        let is_out = state.replicas.map(|it| it.is_out);
        let own = &mut state.replicas[seat];
        own.stage = stage;
        own.bound_disk = own.bound_disk.or((stage == Stage::Bound).then_some(own.log));
        own.peers.iter_mut().zip(is_out).for_each(|(peer, is_out)| peer.counts &= !is_out);
    }

    pub(super) fn tell_of_roster(&self, state: &mut State, from: usize, to: usize) {
        self.hear(state, from, to);
        let (theirs, own) = (state.replicas[from].stage.on_disk(), state.replicas[to]);
        let stage = match own.stage {
            _ if own.is_asking() => return,
            Stage::Unaware if self.lacks(Weakening::BindInAnyTerm) => theirs,
            Stage::Unaware if own.term > state.roster_term => Stage::Released,
            Stage::Unaware
                if theirs == Stage::Bound && !self.has_entry_of(&own, state.roster_term) =>
            {
                return;
            }
            stage => stage.max(theirs),
        };
        if stage != own.stage {
            self.take_stage(state, to, stage);
        }
        state.replicas[to].peers[from].stage = theirs;
    }

    /// Takes the steps that a member takes as soon as it can.
    pub(super) fn review_roster(&self, own: &mut Replica) {
        let have_all_reached = |stage| {
            self.is_majority(1 + own.peers.iter().filter(|peer| peer.stage >= stage).count())
        };
        own.stage = match own.stage {
            Stage::Bound if have_all_reached(Stage::Bound) => Stage::Sealed,
            Stage::Leaving
                if have_all_reached(Stage::Leaving) || self.lacks(Weakening::LeaveAlone) =>
            {
                Stage::Released
            }
            stage => stage,
        };
        own.was_sealed |= own.stage == Stage::Sealed;
        if own.stage == Stage::Released {
            own.peers.iter_mut().for_each(|peer| peer.stage = Stage::Unaware);
        }
    }

    fn says_bound(&self, stage: Stage) -> bool {
        stage.on_disk() == Stage::Bound
            || (stage == Stage::Unaware && self.lacks(Weakening::VouchForAnyDisk))
    }

    /// Whether all members say that they are bound, and one of them was sealed.
    pub(super) fn is_vouched_for_alone(&self, state: &State, asker: &Replica) -> bool {
        let peers = asker.peers.iter().zip(&state.replicas);
        let fellows = peers.filter(|(peer, theirs)| peer.counts && !theirs.is_out);
        !asker.is_out
            && self.says_bound(asker.stage)
            && self.is_majority(1 + fellows.filter(|(it, _)| self.says_bound(it.stage)).count())
            && asker.peers.iter().any(|peer| peer.vouches && peer.stage == Stage::Sealed)
    }

    /// A member that was once sealed may vouch for ever, as an old process or a snapshot. That must mislead no fellows,
    /// unless all are on old copies, and so are a majority of bad disks with it.
    pub(super) fn is_each_seal_harmless(&self, state: &State) -> bool {
        let members =
            || state.replicas[..self.replicas].iter().enumerate().filter(|it| !it.1.is_out);
        members().filter(|(_, it)| it.was_sealed).all(|(seat, sealed)| {
            let fellows = || members().filter(|it| it.0 != seat).map(|it| it.1);
            let logs = fellows().map(|it| it.log).chain(sealed.bound_disk);
            self.subject != Subject::Entry
                || !fellows().all(|it| self.says_bound(it.stage))
                || fellows().all(|it| it.is_wiped && it.stage != Stage::Unaware)
                || state.decided & !logs.max().unwrap_or_default() == 0
        })
    }

    /// At the end of the second round, in which each peer's stage is as it has answered.
    pub(super) fn inherit_roster(&self, state: &mut State, seat: usize) {
        let stays = self.is_vouched_for_alone(state, &state.replicas[seat])
            || self.lacks(Weakening::ForgetBond);
        let own = &mut state.replicas[seat];
        let stages = own.peers.iter_mut().map(|peer| std::mem::take(&mut peer.stage));
        let latest = stages.fold(own.stage, Stage::max);
        if latest != Stage::Unaware && !own.is_out && !stays {
            own.stage = latest.max(Stage::Leaving);
        }
    }
}
