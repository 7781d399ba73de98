//! From sealed views to the request that the sequencer gets.

use ledger::{Code, Coordination, Instruction, Party, Problem, Term, TradeKey};
use rand::CryptoRng;
use seal::{Contribution, Draft, Opened, Sealed};
use store::StoreError;
use stream::{Class, DedupKey, MemberId, Submission};

use crate::matching::contribution;
use crate::snapshot::{Answer, LedgerSnapshot, check_size};
use crate::state::schema::PARCELS;

impl LedgerSnapshot<'_> {
    /// `None` while a side has no contribution that could serve. The coordinator's `own` side needs none.
    pub(crate) fn assemble(
        &self,
        coordination: &Coordination,
        term: Term,
        own: Option<&Instruction>,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<Submission>> {
        let (mut sides, mut expires_at) = (Vec::new(), term.end());
        for party in &coordination.sides {
            if let Some(own) = own.filter(|it| it.party == *party) {
                sides.push(self.contribution(own, term, rng)?);
                continue;
            }
            let side = contribution(self.db, &coordination.key, party, term, self.offset)?;
            let Some(side) = side else { return Ok(None) };
            expires_at = expires_at.min(side.expires_at);
            let parcels = PARCELS.get(self.db, &(coordination.key.clone(), party.clone()))?;
            let lost = || StoreError::Damaged("a contribution's parcels are gone".into());
            sides.push(Contribution { parcels: parcels.ok_or_else(lost)?, ..side });
        }
        seal::check_contributions(&sides)?;
        let draft = seal::assemble(coordination, &sides, expires_at, &self.context.directory, rng)?;
        let (request, _) = self.vouch(self.encrypt(&draft, rng)?)?;
        Ok(Some(request))
    }

    pub(crate) fn encrypt(
        &self,
        draft: &Draft,
        rng: &mut impl CryptoRng,
    ) -> Result<Sealed, Problem> {
        draft.encrypt_as_host(&self.context.keyring, &self.context.directory, rng)
    }

    /// A node sends only what it will itself recognise when it comes back.
    pub(crate) fn vouch(&self, sealed: Sealed) -> Result<(Submission, Opened), Problem> {
        let keyring = &self.context.keyring;
        let has_mediator = sealed.parts.contains_key(&MemberId::MEDIATOR);
        let own_part = sealed.own_part(keyring.me()).filter(|_| has_mediator);
        let view =
            own_part.and_then(|part| seal::open(part, keyring, &self.context.directory).ok());
        let view = view.ok_or_else(unsound)?;
        if sealed.root.is_some_and(|it| it != view.root) {
            return Err(stale());
        }
        let parts = sealed.parts.iter().map(|(recipient, part)| {
            Ok((*recipient, view.root.vouch(part, *recipient, keyring).map_err(|_| unsound())?))
        });
        let request = check_size(Submission {
            class: Class::NewWork,
            expires_at: view.expires_at,
            once: Some(self.request_tag(&view.header.key)),
            common: sealed.common(),
            parts: parts.collect::<Result<_, Problem>>()?,
        })?;
        Ok((request, view))
    }

    /// Rival requests under one id have one tag, so that only one is sequenced.
    pub(crate) fn request_tag(&self, key: &TradeKey) -> DedupKey {
        self.dedup_key(&(key, None::<&Party>))
    }

    /// Retired keys are for what was on its way. Nothing new goes out under them.
    pub(crate) fn check_keys_are_current(
        &self,
        request: &Submission,
        edition: u64,
        key_ids: &seal::KeyIds,
    ) -> Result<(), Problem> {
        let roster = self.context.keyring.roster();
        let is_recipient = |member| request.parts.iter().any(|(it, _)| *it == member);
        if edition > roster.edition
            || self.context.has_rekeyed(edition, is_recipient)
            || !key_ids.are_current(roster)
        {
            return Err(stale());
        }
        Ok(())
    }
}

pub(crate) fn stale() -> Problem {
    let what =
        "The trade was sealed with another registry than this node's, so this send did not go out";
    Problem::new(Code::StaleRegistry, what)
}

pub(crate) fn unsound() -> Problem {
    Problem::new(Code::InvalidRequest, "This node cannot verify its own view of the sealed trade")
}
