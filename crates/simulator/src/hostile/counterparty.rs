//! Attacks by the counterparty of an offer. It matches what is alleged against it, and then tries to settle
//! that twice, on other terms, in too small parts, and after it has been held or cancelled.

use ledger::{Amount, Instruction, Leg, OfferTerms, Term};
use participant::state::schema::{Advice, Disclosure, OfferId, Stance};
use participant::{Notice, OfferNotice, SideRecord, SideState};
use rand::RngExt;
use rand::seq::IndexedRandom;
use seal::{Contribution, Release};
use stream::{DedupKey, MemberId, Submission, Timestamp};

use super::{Cover, Hostile};

/// An honest party's offer, as its hostile counterparty knows it.
#[derive(Clone)]
pub struct Target {
    pub advice: Advice,
    /// What the attacker calls the pairing, if it is the deliverer.
    pub pairing: OfferId,
    /// Every release that the attacker has been given for it.
    pub releases: Vec<(Contribution, Option<u64>)>,
}

impl Target {
    /// The attacker's own.
    pub fn terms(&self) -> OfferTerms {
        self.advice.terms.mirrored()
    }

    /// The attacker's side of a part, counted from 1, with this quantity and this cash.
    pub fn side(&self, part: u8, (quantity, cash): (u64, u64)) -> Instruction {
        let mut terms = self.terms();
        terms.quantity = Amount::new(quantity.max(1)).expect("it is in range");
        terms.cash = terms.currency().cloned().zip(Amount::new(cash).ok());
        let legs: Vec<Leg> = terms.legs(0, terms.quantity.get()).expect("the whole has legs");
        Instruction {
            key: self.pairing.trade_key(&terms, part),
            party: terms.party,
            legs,
            sides: None,
        }
    }
}

impl Hostile {
    /// Adds what a submission in the log tells it of others' offers.
    pub fn note_offers(
        &self,
        targets: &mut Vec<Target>,
        sender: MemberId,
        submission: &Submission,
    ) {
        let mut part = None;
        for notice in self.notices_in(sender, submission) {
            match notice {
                Notice::Offer(notice) => match *notice {
                    OfferNotice::Advice { advice, .. } if advice.disclosure.unmatched.is_some() => {
                        let pairing = advice.disclosure.pairing.unwrap_or(advice.id);
                        targets.push(Target { advice, pairing, releases: Vec::new() });
                    }
                    OfferNotice::Part { quantity, .. } => part = Some(quantity),
                    _ => {}
                },
                Notice::Contribution(side) => {
                    let first_id = side.key.id.as_str().split('.').next();
                    for target in targets.iter_mut() {
                        if Some(target.side(1, (1, 1)).key.id.as_str()) == first_id {
                            target.releases.push((side.clone(), part));
                        }
                    }
                }
                _ => {}
            }
        }
    }

    /// An advice of an offer that matches the target but for `extra_cash`, and allows parts of any size.
    pub fn advise(&mut self, target: &Target, stance: Stance, extra_cash: u64) -> Submission {
        let mut terms = target.terms();
        let cash = Amount::new(terms.cash_amount() + extra_cash).ok();
        terms.cash = terms.currency().cloned().zip(cash);
        let unmatched =
            (terms.delivers() && stance == Stance::Firm).then_some((Timestamp::MAX, false));
        let disclosure = Disclosure { pairing: Some(target.pairing), unmatched, stance };
        let min_partial = Amount::new(1).ok();
        let advice = Advice { terms, disclosure, min_partial, ..target.advice.clone() };
        self.tell(target, [OfferNotice::Advice { advice, asks: true }.into()])
    }

    /// Its allegement of the whole trade, which confirms the match.
    pub fn confirm(&mut self, target: &Target) -> Submission {
        let terms = target.terms();
        let side = target.side(1, (terms.quantity.get(), terms.cash_amount()));
        let (term, to) = (Term::SettleBy(Timestamp::MAX), [(terms.counterparty, side.legs)].into());
        let state = SideState::Open(Default::default());
        self.tell(target, [SideRecord::new((side.party, side.key), term, state, to).into()])
    }

    /// As the deliverer, it releases `side`, and says that this has the `announced` quantity.
    pub fn release(
        &mut self,
        target: &Target,
        side: &Instruction,
        announced: u64,
        now: Timestamp,
    ) -> Submission {
        let (contribution, release) = self.contribute(side, now);
        let (from, key) = (side.party.clone(), side.key.clone());
        let part = OfferNotice::Part { from, key, quantity: announced, release };
        self.tell(target, [part.into(), Notice::Contribution(contribution)])
    }

    /// As the receiver, it makes an attempt of the deliverer's release and its own `side`.
    pub fn attempt(
        &mut self,
        released: &Contribution,
        side: &Instruction,
        now: Timestamp,
    ) -> Submission {
        let side = Instruction { key: released.key.clone(), ..side.clone() };
        let (own, _) = self.contribute(&side, now);
        self.coordinate(&[released.clone(), own], &[], Cover::NoLeaves)
    }

    /// Any one of the moves above, with amounts that are right or nearly so, and its name.
    pub fn harass(&mut self, target: &Target, now: Timestamp) -> (&'static str, Submission) {
        let (terms, rng) = (target.terms(), &mut self.rng);
        let (whole, released) = (terms.quantity.get(), target.releases.choose(rng).cloned());
        let least = target.advice.min_partial.map_or(whole, Amount::get);
        let quantity = match &released {
            Some((_, part)) => part.unwrap_or(whole),
            None => {
                *[whole, whole, whole + 1, least, least - 1].choose(rng).expect("there are some")
            }
        };
        let cash =
            terms.cash_for(quantity).saturating_add_signed([-1, 0, 0, 1][rng.random_range(0..4)]);
        let side = target.side(rng.random_range(1..=2), (quantity, cash));
        let stance = [Stance::AsksToCancel, Stance::Withdrawn][rng.random_range(0..2)];
        let extra_cash = [0, 0, 1, 9][rng.random_range(0..4)];
        match (rng.random_range(0..10), released) {
            (0, _) => ("a counterparty that backs out", self.advise(target, stance, 0)),
            (1..4, _) => {
                ("an offer matched by a hostile one", self.advise(target, Stance::Firm, extra_cash))
            }
            (4, _) => ("a hostile match confirmed", self.confirm(target)),
            (_, Some((released, _))) => {
                ("a hostile attempt at an offer", self.attempt(&released, &side, now))
            }
            (_, None) => {
                ("a hostile release for an offer", self.release(target, &side, quantity, now))
            }
        }
    }

    fn contribute(&mut self, side: &Instruction, now: Timestamp) -> (Contribution, Release) {
        let release = Release { as_of: now, edition: self.keyring.roster().edition };
        let (keyring, directory) = (&self.keyring, &self.registry.directory);
        let contribution = Contribution::new(
            side,
            Timestamp::MAX,
            Some(release),
            keyring,
            directory,
            &mut self.rng,
        );
        (contribution.expect("its legs are valid"), release)
    }

    /// Sends any notices to the node of the target's party.
    pub fn tell(
        &mut self,
        target: &Target,
        notices: impl IntoIterator<Item = Notice>,
    ) -> Submission {
        let host = self.registry.directory.host(&target.advice.terms.party).expect("it is listed");
        let (notices, once) =
            (notices.into_iter().map(|it| (host, it)), DedupKey(self.rng.random()));
        Notice::submission(notices, once, Timestamp::MAX, &self.keyring).expect("it has the key")
    }
}
