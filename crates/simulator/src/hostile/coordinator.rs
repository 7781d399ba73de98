//! Attacks by a coordinator on a trade whose instructions name its sides.
//!
//! A coordinator has the sides' digest, from which every side tag follows. So it can do all that a
//! side in league with it could, which knows the list and the secret.

use commit::Confirmers;
use ledger::{Coordination, Instruction, Leg};
use participant::Notice;
use seal::{Contribution, Salted, SideLeaves, Ties};
use stream::{MemberId, Submission, Timestamp};

use super::Hostile;

/// What the coordinator does about the side leaves when it leaves some sides out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cover {
    /// The request has none, as if nobody had named the sides.
    NoLeaves,
    /// It has only those of the sides that are left.
    OwnLeaves,
    /// It has them all. The host of an absent side is addressed only if it confirms a leg.
    AllLeaves,
    /// The same, and such a host is not told that it hosts a side, unless it hosts another.
    AllLeavesUntold,
}

impl Cover {
    pub const ALL: [Self; 4] =
        [Self::NoLeaves, Self::OwnLeaves, Self::AllLeaves, Self::AllLeavesUntold];
}

impl Hostile {
    pub fn notices_in(&self, sender: MemberId, submission: &Submission) -> Vec<Notice> {
        crate::stage::notices_in(sender, submission, &self.keyring, &self.registry.directory)
    }

    /// What a submission in the log hands to it as a coordinator.
    pub fn contributions_in(&self, sender: MemberId, submission: &Submission) -> Vec<Contribution> {
        let sides =
            self.notices_in(sender, submission).into_iter().filter_map(|notice| match notice {
                Notice::Contribution(side) => Some(side),
                _ => None,
            });
        sides.collect()
    }

    /// A request with the legs of `kept` alone, of which at least one must send something. The side
    /// leaves follow the first of them that names the sides.
    pub fn coordinate(
        &mut self,
        kept: &[Contribution],
        left_out: &[Contribution],
        cover: Cover,
    ) -> Submission {
        let leaves = match cover {
            Cover::NoLeaves => None,
            Cover::OwnLeaves => self.side_leaves(kept),
            Cover::AllLeaves | Cover::AllLeavesUntold => {
                self.side_leaves(&[kept, left_out].concat())
            }
        };
        let mut draft = self.assemble(leaves, kept.to_vec());
        let confirmers =
            Confirmers::from_iter(draft.tree.leaves.iter().flat_map(|it| it.confirmers.clone()));
        draft.views.retain(|member, _| confirmers.contains(member));
        for (member, view) in &mut draft.views {
            let is_hosted =
                |it: &Contribution| self.registry.directory.is_hosted_by(&it.party, *member);
            if let Some(tags) = &mut view.sides
                && cover == Cover::AllLeavesUntold
                && !kept.iter().any(is_hosted)
            {
                tags.seed = None;
            }
        }
        self.request(&draft)
    }

    /// The whole trade, and a leg from one of its own parties to itself, which nobody has named.
    pub fn coordinate_with_a_stranger(&mut self, sides: &[Contribution], leg: Leg) -> Submission {
        let (party, key) = (leg.sender.clone(), sides[0].key.clone());
        let own = Instruction { party, key, legs: vec![leg], sides: None };
        let (keyring, directory) = (&self.keyring, &self.registry.directory);
        let own = Contribution::new(
            &own,
            Timestamp::MAX,
            sides[0].release,
            keyring,
            directory,
            &mut self.rng,
        );
        let leaves = self.side_leaves(sides);
        let draft = self.assemble(leaves, [sides, &[own.expect("the leg is valid")]].concat());
        self.request(&draft)
    }

    fn side_leaves(&mut self, sides: &[Contribution]) -> Option<SideLeaves> {
        let digest = sides.iter().find_map(|side| match side.ties {
            Ties::Sides { digest, .. } => Some(digest),
            Ties::Legs(_) => None,
        })?;
        let everybody = Confirmers::from_iter(self.members());
        let known_to = sides.iter().map(|side| (side.party.clone(), everybody.clone())).collect();
        let seed = Salted::new(digest, &mut self.rng);
        Some(SideLeaves::new(known_to, seed, &self.registry.directory).expect("they are listed"))
    }

    /// It makes the counts of legs add up, since nobody but a coordinator checks those.
    fn assemble(
        &mut self,
        leaves: Option<SideLeaves>,
        mut sides: Vec<Contribution>,
    ) -> seal::Draft {
        sides.iter_mut().for_each(|side| side.receives = side.leaves.len() as u8);
        let coordination = Coordination { key: sides[0].key.clone(), sides: Default::default() };
        let (directory, rng) = (&self.registry.directory, &mut self.rng);
        seal::assemble_with(leaves.as_ref(), &coordination, &sides, Timestamp::MAX, directory, rng)
            .expect("somebody sends a leg")
    }
}
