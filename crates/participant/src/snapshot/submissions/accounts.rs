//! The messages about the states of accounts, and what a call must know of them before and after it sends.

use ledger::{
    Account, AccountScope, AccountSetting, AccountState, Code, Leg, Offset, Party, Posting, Problem,
};
use stream::{MemberId, Submission};

use crate::account_notice::{AccountNotice, SentScope, SettingIds};
use crate::snapshot::{Answer, LedgerSnapshot};
use crate::state::schema::{
    ACCOUNT_STATES, HOLDING_STATES, PENDING_REQUESTS, SETTINGS, UNTOLD_STATES, oldest_possible,
};
use crate::{Notice, Tie, accounts};

impl LedgerSnapshot<'_> {
    /// Refuses legs in which the party names a sub-account of its own that it has never opened. Nothing is said of others'.
    pub(crate) fn check_accounts<'a>(
        &self,
        party: &Party,
        legs: impl IntoIterator<Item = &'a Leg>,
    ) -> Answer<()> {
        for leg in legs.into_iter().filter(|it| !it.sub_accounts.is_empty()) {
            for name in Posting::BOTH.map(|it| leg.account_name(it)) {
                if name.party == *party
                    && name.sub_account.is_some()
                    && ACCOUNT_STATES.get(self.db, &name)?.is_none()
                {
                    return Err(accounts::unknown(party).into());
                }
            }
        }
        Ok(())
    }

    fn setting_ids(&self, setting: &AccountSetting, tie: &Tie) -> SettingIds {
        // Under another ticket it is a new decision.
        let id = self.dedup_key(&("setting", &setting.party, &tie.id, self.context.ticket()));
        SettingIds { id, terms: self.dedup_key(setting) }
    }

    /// The same for every try of a setting, at either twin.
    pub(crate) fn common_nonce(&self, setting: &AccountSetting, tie: &Tie) -> u64 {
        let key = self.dedup_key(&("nonce", self.setting_ids(setting, tie), tie.as_of));
        u64::from_le_bytes(*key.0.first_chunk().expect("it has 16 bytes"))
    }

    /// When the setting was taken, if it has been.
    pub(crate) fn setting_taken_at(
        &self,
        setting: &AccountSetting,
        tie: &Tie,
    ) -> Answer<Option<Offset>> {
        let ids = self.setting_ids(setting, tie);
        match SETTINGS.get(self.db, &ids.id)? {
            Some(taken) if taken.terms != ids.terms => {
                let message = "The `change_id` is taken by another change of an account. To retry, give the \
                               same fields. Take a new id for another change.";
                Err(Problem { message: message.into(), ..Code::IdConflict.into() }.into())
            }
            taken => Ok(taken.map(|it| it.at)),
        }
    }

    /// Fails as the core would now refuse it.
    pub(crate) fn judge_setting(&self, setting: &AccountSetting, tie: &Tie) -> Answer<()> {
        accounts::judge(self.db, self.context, setting, tie.as_of).map(drop)
    }

    /// It needs no other node's room, and no quota holds a freeze back.
    pub(crate) fn setting_notice(
        &self,
        setting: &AccountSetting,
        tie: &Tie,
        nonce: u64,
    ) -> Answer<Submission> {
        self.check_hosts(&setting.party)?;
        accounts::check(self.context, setting)?;
        let notice = AccountNotice::set(setting, tie.as_of, self.setting_ids(setting, tie), nonce);
        let submission =
            self.note_to_self(notice.into(), &("setting", nonce), self.default_expiry())?;
        Ok(if setting.state == AccountState::Frozen { submission.urgent() } else { submission })
    }

    /// Whether a trade that was sequenced before the setting, and that it would have stopped, may yet commit.
    pub(crate) fn has_trades_before(&self, setting: &AccountSetting, at: Offset) -> Answer<bool> {
        let oldest = oldest_possible(self.db, self.offset)?;
        if setting.state != AccountState::Frozen || at < oldest {
            return Ok(false);
        }
        for row in PENDING_REQUESTS.between(self.db, &oldest, &at) {
            if row?.1.legs_that_may_commit().any(|leg| accounts::rules_out(setting, leg)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The owner's node, if it has yet to be told of an issuer's setting.
    pub(crate) fn untold_of(&self, setting: &AccountSetting) -> Answer<Option<MemberId>> {
        let AccountScope::Holding(holding) = &setting.scope else { return Ok(None) };
        let host = self.context.directory.host(&holding.owner)?;
        Ok(UNTOLD_STATES.get(self.db, &(host, holding.clone()))?.map(|()| host))
    }

    pub(crate) fn tell_state(
        &self,
        member: MemberId,
        holding: Account,
        admits: super::reminders::Admits,
    ) -> Answer<Option<Submission>> {
        let Some(record) = HOLDING_STATES.get(self.db, &holding)? else { return Ok(None) };
        let (is_frozen, set_at) = (record.state == AccountState::Frozen, record.set_at);
        let subject = ("state", set_at);
        if !admits(member, self.dedup_key(&subject)) {
            return Ok(None);
        }
        let holding = SentScope::of(&AccountScope::Holding(holding));
        let notice = Notice::from(AccountNotice::Told { holding, is_frozen, set_at });
        let notices = [member, self.context.me()].map(|it| (it, notice.clone()));
        Ok(Some(self.notices(notices, &subject, Offset::MAX)?.urgent()))
    }
}
