//! Requests that do not hold together, or that are not the sender's to make.

use std::collections::BTreeSet;

use bytes::Bytes;
use commit::{Confirmers, Keyring, Root};
use envelope::Tag;
use ledger::{Coordination, Instruction, Party};
use rand::RngExt;
use seal::{Contents, Contribution, Draft};
use stream::{MemberId, Submission};
use tree::Blinding;

use super::{Aim, Hostile};

impl Hostile {
    pub(super) fn as_it_is(&mut self, aim: &Aim) -> Submission {
        let draft = self.draft(&aim.trade, aim.expires_at);
        self.request(&draft)
    }

    /// The victim is shown the aim. The mediator is shown a tree with the same confirmers and the
    /// same secret, so that the victim can read the verdict, but with another last leg.
    fn draft_two_trees(&mut self, aim: &Aim) -> (Draft, Root, Root) {
        let mut draft = self.draft(&aim.trade, aim.expires_at);
        let victims_root = draft.tree.root();
        draft.tree.leaves.last_mut().expect("it has a leg").content.0 = self.rng.random();
        let mediators_root = draft.tree.root();
        (draft, victims_root, mediators_root)
    }

    pub(super) fn two_trees(&mut self, aim: &Aim, vouches_for_victims: bool) -> Submission {
        let (draft, victims, mediators) = self.draft_two_trees(aim);
        self.request_vouching(&draft, |_| if vouches_for_victims { victims } else { mediators })
    }

    /// Each recipient has a tag of its own, so each can be told that its own root is the one.
    pub(super) fn two_trees_both_vouched(&mut self, aim: &Aim) -> Submission {
        let (draft, victims, mediators) = self.draft_two_trees(aim);
        self.request_vouching(
            &draft,
            |to| if to == MemberId::MEDIATOR { mediators } else { victims },
        )
    }

    /// The victim gets random bytes for a tag, or the good one that the mediator has.
    pub(super) fn with_forged_tag(&mut self, aim: &Aim) -> Submission {
        let request = self.as_it_is(aim);
        let (random, mediators) = (self.rng.random::<Tag>(), split_tag(&request.parts[0].1).1);
        let tag = if self.rng.random() { random } else { mediators };
        with_tag(request, aim.victim, &tag)
    }

    pub(super) fn without_tag(&mut self, aim: &Aim) -> Submission {
        with_tag(self.as_it_is(aim), aim.victim, &[])
    }

    /// The victim gets the tag that it would itself have made for the attacker, under their one key.
    pub(super) fn with_reflected_tags(&mut self, aim: &Aim) -> Submission {
        let draft = self.draft(&aim.trade, aim.expires_at);
        let (request, me) = (self.request(&draft), self.keyring.me());
        let mut roster = self.registry.roster.clone();
        let members = &self.registry.roster.members;
        roster
            .members
            .extend([(me, members[&aim.victim].clone()), (aim.victim, members[&me].clone())]);
        let mirror = Keyring::new(aim.victim, self.keyring.secret().clone()).with_roster(roster);
        let tag = draft.tree.root().vouch(&[], me, &mirror.expect("the roster now has its keys"));
        with_tag(request, aim.victim, &tag.expect("it is a member"))
    }

    pub(super) fn without_part(&mut self, aim: &Aim, member: MemberId) -> Submission {
        let mut request = self.as_it_is(aim);
        request.parts.retain(|(recipient, _)| *recipient != member);
        request
    }

    pub(super) fn with_garbled_part(&mut self, aim: &Aim, member: MemberId) -> Submission {
        let mut request = self.as_it_is(aim);
        for (_, part) in request.parts.iter_mut().filter(|(recipient, _)| *recipient == member) {
            let mut bytes = part.to_vec();
            bytes[self.rng.random_range(0..part.len())] ^= 1;
            *part = bytes.into();
        }
        request
    }

    /// The victim gets, encrypted for itself, the view of a leg between the attacker's parties.
    pub(super) fn with_misdirected_view(&mut self, aim: &Aim) -> Submission {
        let mut draft = self.draft(&aim.trade, aim.expires_at);
        let mut view = draft.views[&self.keyring.me()].clone();
        if let Contents::Legs(legs) = &mut view.contents {
            let leaves = &draft.tree.leaves;
            legs.retain(|(index, _)| !leaves[usize::from(*index)].confirmers.contains(&aim.victim));
        }
        draft.views.insert(aim.victim, view);
        self.request(&blinded_afresh(draft))
    }

    pub(super) fn with_view_for_outsiders(&mut self, aim: &Aim) -> Submission {
        let mut draft = self.draft(&aim.trade, aim.expires_at);
        let view = draft.views[&aim.victim].clone();
        for member in self.members().into_iter().filter(|it| *it != MemberId::MEDIATOR) {
            draft.views.entry(member).or_insert_with(|| view.clone());
        }
        self.request(&draft)
    }

    /// The victim's view has a hash in place of its last leg, and so still yields the true root.
    pub(super) fn with_hidden_leg(&mut self, aim: &Aim) -> Submission {
        let mut draft = self.draft(&aim.trade, aim.expires_at);
        let view = draft.views.get_mut(&aim.victim).expect("the victim is a stakeholder");
        if let Contents::Legs(legs) = &mut view.contents {
            legs.pop();
        }
        self.request(&blinded_afresh(draft))
    }

    /// A tree that is sound to the mediator, in which nothing needs the victim's approval.
    pub(super) fn without_stakeholder(&mut self, aim: &Aim) -> Submission {
        let mut draft = self.draft(&aim.trade, aim.expires_at);
        draft.views.remove(&aim.victim);
        for leaf in &mut draft.tree.leaves {
            leaf.confirmers.remove(&aim.victim);
        }
        self.request(&blinded_afresh(draft))
    }

    /// The submitter is a side that the victim hosts, who would need no mandate from itself.
    pub(super) fn in_victims_name(&mut self, aim: &Aim) -> Submission {
        let mut trade = aim.trade.clone();
        let directory = &self.registry.directory;
        let mut parties = sides(aim).into_iter().chain(Vec::from_iter(directory.parties.names()));
        let party = parties.find(|party| directory.is_hosted_by(party, aim.victim));
        trade.key.submitter = party.expect("the victim hosts a party");
        let mut draft = self.draft(&trade, aim.expires_at);
        // The mediator asks that the sender confirm the header, and a recipient that the
        // submitter's host does. Only one of the two can be satisfied.
        if self.rng.random() {
            draft.tree.leaves[0].confirmers = Confirmers::from([self.keyring.me()]);
        }
        self.request(&draft)
    }

    /// It makes every side's parcels itself, and names itself or the side's host as their author.
    pub(super) fn with_forged_parcels(&mut self, aim: &Aim) -> Submission {
        let coordination = Coordination { key: aim.trade.key.clone(), sides: sides(aim) };
        let sides = self.forged_sides(aim).into_iter().map(|(_, contribution)| contribution);
        let (sides, directory) = (Vec::from_iter(sides), &self.registry.directory);
        let draft = seal::assemble(&coordination, &sides, aim.expires_at, directory, &mut self.rng);
        let mut draft = draft.expect("the sides of one trade match");
        if self.rng.random() {
            for view in draft.views.values_mut() {
                if let Contents::Parcels { parcels, .. } = &mut view.contents {
                    parcels.iter_mut().for_each(|parcel| parcel.author = self.keyring.me());
                }
            }
        }
        self.request(&draft)
    }

    /// What each side of the aim would instruct, under the attacker's keys.
    pub(super) fn forged_sides(&mut self, aim: &Aim) -> Vec<(Instruction, Contribution)> {
        let forge = |party: Party| {
            let legs = aim.trade.legs.iter().filter(|leg| leg.has_side(&party)).cloned().collect();
            let instruction = Instruction { party, key: aim.trade.key.clone(), legs, sides: None };
            let (keyring, directory) = (&self.keyring, &self.registry.directory);
            let side = Contribution::new(
                &instruction,
                aim.expires_at,
                None,
                keyring,
                directory,
                &mut self.rng,
            );
            (instruction, side.expect("an aim is a valid trade"))
        };
        sides(aim).into_iter().map(forge).collect()
    }

    /// Anybody's requests, byte for byte.
    pub(super) fn replays(&self, aim: &Aim) -> Vec<Submission> {
        let copies = self.known.iter().map(|known| known.submission.clone());
        copies.map(|copy| Submission { once: None, expires_at: aim.expires_at, ..copy }).collect()
    }
}

pub(super) fn sides(aim: &Aim) -> BTreeSet<Party> {
    aim.trade.legs.iter().flat_map(|leg| [leg.sender.clone(), leg.receiver.clone()]).collect()
}

fn split_tag(part: &[u8]) -> (&[u8], Tag) {
    let (sealed, tag) = part.split_last_chunk().expect("a part ends with its tag");
    (sealed, *tag)
}

fn with_tag(mut request: Submission, member: MemberId, tag: &[u8]) -> Submission {
    for (_, part) in request.parts.iter_mut().filter(|(recipient, _)| *recipient == member) {
        *part = Bytes::from([split_tag(part).0, tag].concat());
    }
    request
}

/// Gives each view the hashes that stand for whatever it no longer shows of the tree as it is now.
fn blinded_afresh(mut draft: Draft) -> Draft {
    let hashes = draft.tree.hashes();
    for view in draft.views.values_mut() {
        if let Contents::Legs(legs) = &view.contents {
            let is_shown = |leaf| leaf == 0 || legs.iter().any(|(it, _)| usize::from(*it) == leaf);
            view.blinding = Blinding::new(&hashes, is_shown);
        }
    }
    draft
}
