//! From sealed views to the request that the sequencer gets.

use commit::Root;
use ledger::{Code, Controls, Coordination, Instruction, Offset, Party, Problem, Term, TradeKey};
use rand::CryptoRng;
use seal::{BatchDraft, BatchTrade, Contribution, Draft, Opened, Sealed};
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
        own: Option<(&Instruction, Controls)>,
        rng: &mut impl CryptoRng,
    ) -> Answer<Option<Submission>> {
        let (mut sides, mut expires_at) = (Vec::new(), term.end());
        for party in &coordination.sides {
            if let Some((own, controls)) = own.filter(|(it, _)| it.party == *party) {
                sides.push(self.contribution(own, (term, controls), rng)?);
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
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        seal::check_view_opens(&sides, own.map(|(side, _)| side), keyring, directory)
            .map_err(|_| unsound())?;
        let draft = seal::assemble(coordination, &sides, expires_at, directory, rng)?;
        let (sealed, once) = (self.encrypt(&draft, rng)?, self.request_tag(&coordination.key));
        Ok(Some(self.request(&sealed, draft.tree.root(), once, expires_at)?))
    }

    /// As the netting agent, it makes one request of these trades. Twins that have the same releases give it the same tag.
    pub fn batch_request(
        &self,
        trades: &[BatchTrade],
        expires_at: Offset,
        rng: &mut impl CryptoRng,
    ) -> Answer<Submission> {
        let (keyring, directory) = (&self.context.keyring, &self.context.directory);
        let draft = BatchDraft::assemble(trades, keyring.me(), directory, rng)?;
        let releases =
            Vec::from_iter(trades.iter().flat_map(|it| &it.releases).map(|it| it.endorsement));
        let expires_at = trades.iter().map(BatchTrade::expires_at).fold(expires_at, Offset::min);
        let (sealed, once) =
            (draft.encrypt(keyring, directory)?, self.dedup_key(&("batch", releases)));
        Ok(self.request(&sealed, draft.blind.root(), once, self.send_by(expires_at))?)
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
        let once = self.request_tag(&view.header.key);
        Ok((self.request(&sealed, view.root, once, view.expires_at)?, view))
    }

    fn request(
        &self,
        sealed: &Sealed,
        root: Root,
        once: DedupKey,
        expires_at: Offset,
    ) -> Result<Submission, Problem> {
        let keyring = &self.context.keyring;
        let parts = sealed.parts.iter().map(|(recipient, part)| {
            Ok((*recipient, root.vouch(part, *recipient, keyring).map_err(|_| unsound())?))
        });
        check_size(Submission {
            class: Class::NewWork,
            expires_at,
            once: Some(once),
            common: sealed.common(),
            parts: parts.collect::<Result<_, Problem>>()?,
        })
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
