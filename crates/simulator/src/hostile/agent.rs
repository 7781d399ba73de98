//! Attacks by the netting agent. It has the sides' releases, and may put them together as it likes.

use commit::{Ballot, BlindBatch, LeafSet, SealedPart, TradeSecret};
use ledger::{Coordination, Instruction, Offset, TradeKey};
use rand::RngExt;
use seal::{BatchDraft, BatchRelease, BatchTrade, BatchView, Release, Warrant};
use stream::{MemberId, Submission};
use tree::Blinding;

use super::Hostile;

/// What the agent does to a batch. Each acts on the batch's first trade, or on a victim's view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tampering {
    TradeHidden,
    ViewWithheld,
    MediatorLeftOut,
    TradeRepeated,
    LegsRenumbered,
    OtherBatchShown,
    SideLeftOut,
}

impl Tampering {
    pub const ALL: [Self; 7] = [
        Self::TradeHidden,
        Self::ViewWithheld,
        Self::MediatorLeftOut,
        Self::TradeRepeated,
        Self::LegsRenumbered,
        Self::OtherBatchShown,
        Self::SideLeftOut,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::TradeHidden => "a batch with a trade hidden",
            Self::ViewWithheld => "a batch with a view withheld",
            Self::MediatorLeftOut => "a batch without the mediator",
            Self::TradeRepeated => "a batch with a trade twice",
            Self::LegsRenumbered => "a batch with its legs renumbered",
            Self::OtherBatchShown => "another batch for the victim",
            Self::SideLeftOut => "a batch with a side left out",
        }
    }
}

impl Hostile {
    /// Splits a batch in the honest way, whether or not its trades are whole.
    pub fn batch_draft(&mut self, trades: &[BatchTrade]) -> BatchDraft {
        let (me, directory) = (self.keyring.me(), &self.registry.directory);
        BatchDraft::assemble_unchecked(trades, me, directory, &mut self.rng)
            .expect("the legs add up")
    }

    /// Returns a trade whose only side is its own. It makes the warrant itself, whoever the coordinator is.
    pub fn own_batch_trade(&mut self, side: &Instruction, now: Offset) -> BatchTrade {
        let (keyring, directory) = (&self.keyring, &self.registry.directory);
        let release = Release { as_of: now, edition: keyring.roster().edition };
        let release =
            BatchRelease::new(side, Offset::MAX, release, keyring, directory, &mut self.rng);
        BatchTrade {
            coordination: Coordination {
                key: side.key.clone(),
                sides: [side.party.clone()].into(),
            },
            releases: vec![release.expect("its legs are valid")],
            warrant: Warrant::new(&side.key, now, &self.members().into_iter().collect(), keyring),
        }
    }

    pub fn batch(&mut self, trades: &[BatchTrade]) -> Submission {
        let draft = self.batch_draft(trades);
        self.batch_request(&draft)
    }

    /// No batch that this returns may commit. The `victim` must have a trade in it.
    pub fn tampered_batch(
        &mut self,
        trades: &[BatchTrade],
        how: Tampering,
        victim: MemberId,
    ) -> Submission {
        let mut trades = trades.to_vec();
        if how == Tampering::TradeRepeated {
            trades.push(trades[0].clone());
        } else if how == Tampering::SideLeftOut {
            let releases = &mut trades[0].releases;
            releases.retain(|it| !it.contribution.leaves.is_empty());
            releases.truncate(1);
            releases[0].contribution.receives = releases[0].contribution.leaves.len() as u8;
        }
        let mut draft = self.batch_draft(&trades);
        match (how, draft.views.get_mut(&victim)) {
            (Tampering::TradeHidden, Some(view)) => {
                let key = view.trades[self.rng.random_range(..view.trades.len())]
                    .view
                    .header
                    .value
                    .key
                    .clone();
                hide_trade(&mut draft, &key, victim);
            }
            (Tampering::ViewWithheld, _) => _ = draft.views.remove(&victim),
            (Tampering::LegsRenumbered, Some(view)) => {
                view.trades.iter_mut().for_each(|it| it.legs_before += 1)
            }
            (Tampering::OtherBatchShown, Some(view)) => {
                *view = self.batch_draft(&trades).views[&victim].clone()
            }
            _ => {}
        }
        let mut request = self.batch_request(&draft);
        request
            .parts
            .retain(|(to, _)| (*to, how) != (MemberId::MEDIATOR, Tampering::MediatorLeftOut));
        request
    }

    /// It vouches for the root of the mediator's part, whatever the views say.
    pub fn batch_request(&mut self, draft: &BatchDraft) -> Submission {
        let sealed = draft.encrypt(&self.keyring, &self.registry.directory);
        let ballot = approval_of(&draft.blind, self.keyring.me());
        let root = draft.blind.root();
        self.vouched(
            sealed.expect("its views are for members"),
            |_| root,
            ballot,
            draft.blind.secret(),
        )
    }

    /// Returns its approval of another's batch.
    pub(super) fn open_batch(&self, part: SealedPart) -> Option<(Ballot, TradeSecret)> {
        let (keyring, directory) = (&self.keyring, &self.registry.directory);
        let batch =
            BatchView::decrypt(part, keyring, directory).ok()?.open(keyring, directory).ok()?;
        let leaves = batch.trades.iter().fold(LeafSet::default(), |set, (trade, place)| {
            let legs = trade.legs.iter().map(|(index, _)| usize::from(place.legs_before + index));
            set.with_trade(
                legs,
                trade.terms.is_some(),
                trade.sides.iter().any(|it| it.seed.is_some()),
            )
        });
        Some((Ballot::Approve { root: batch.root, leaves }, batch.secret))
    }
}

/// Returns the vote that the mediator wants from `member`.
pub fn approval_of(batch: &BlindBatch, member: MemberId) -> Ballot {
    Ballot::Approve { root: batch.root(), leaves: batch.leaves_of(member) }
}

/// The victim's view gets a hash in place of this trade, so that it still rebuilds the true root.
pub fn hide_trade(draft: &mut BatchDraft, trade: &TradeKey, victim: MemberId) {
    let view = draft.views.get_mut(&victim).expect("the victim is a recipient");
    view.trades.retain(|it| it.view.header.value.key != *trade);
    let is_shown = |index| view.trades.iter().any(|it| usize::from(it.index) == index);
    view.blinding = Blinding::new(&draft.blind.hashes(), is_shown);
}
