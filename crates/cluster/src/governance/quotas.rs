//! Members' quotas: setting one, and what the upgrade to format 7 does to those that nobody chose.

use std::num::NonZero;

use base::version::{Feature, Protocol, Version};
use seal::{Change, upgraded_quotas};
use stream::Quota;

use super::{Governance, Motion};
use crate::ClusterError;
use crate::consortium::check_quota;

/// No member of a ledger whose whole log is shorter has come near the default's burst, which is 16 times as much.
const QUIET_LOG_BYTES: u64 = 1 << 30;

impl Governance {
    /// What is not given is as the consortium's default has it.
    pub fn set_quota(
        &self,
        member: &str,
        bytes_per_s: Option<NonZero<u64>>,
        burst_bytes: Option<NonZero<u64>>,
    ) -> Result<Motion, ClusterError> {
        let default = || self.consortium().map(|it| it.quota);
        let mut quota = Quota {
            bytes_per_s: bytes_per_s.map_or_else(|| default().map(|it| it.bytes_per_s), Ok)?,
            burst_bytes: burst_bytes.map_or_else(|| default().map(|it| it.burst_bytes), Ok)?,
        };
        if !self.governor.roster().protocol().allows(Feature::LiveRules) {
            quota = as_chosen(quota);
        }
        let name = self.name_of(member)?;
        check_quota(&name, quota)?;
        Ok(Change::SetQuota { name, quota }.into())
    }

    /// Fails if the upgrade would lower quotas on a ledger where that could hold a member back.
    pub async fn check_quotas_are_chosen(&self) -> Result<(), ClusterError> {
        let changed = upgraded_quotas(self.governor.roster(), Protocol::of(Version::newest()));
        let statuses = crate::status(&self.cluster).await?;
        let log_bytes = statuses.iter().filter_map(|it| Some(it.health.as_ref()?.sequenced_bytes));
        check_chosen(&changed, log_bytes.max())
    }

    /// Runs `upgrade`, and then has the records, if they are here, give newcomers what it gave the members.
    pub(super) async fn recording_quotas<T>(
        &mut self,
        upgrade: impl AsyncFnOnce(&mut Self) -> Result<T, ClusterError>,
    ) -> Result<T, ClusterError> {
        let was_old = !self.governor.roster().protocol().allows(Feature::LiveRules);
        let made = upgrade(self).await?;
        if let Ok(mut next) = self.consortium() {
            let mut has_changed = was_old;
            for quota in next.quotas.values_mut().chain([&mut next.quota]) {
                if was_old || !quota.holds_overdraft() {
                    (*quota, has_changed) = (quota.upgraded(), true);
                }
            }
            if has_changed && self.check_is_latest(&next).is_ok() {
                self.record(&next)?;
            }
        }
        Ok(made)
    }
}

/// The upgrade takes the earlier default for a quota that nobody chose. One byte more of burst tells this one from it.
fn as_chosen(quota: Quota) -> Quota {
    let burst_bytes = quota.burst_bytes.saturating_add((quota == Quota::UNNAMED).into());
    Quota { burst_bytes, ..quota }
}

/// `log_bytes` is `None` if no node has said.
fn check_chosen(changed: &[(String, Quota)], log_bytes: Option<u64>) -> Result<(), ClusterError> {
    let lowered = changed.iter().filter(|(_, quota)| *quota == Quota::default());
    let lowered = Vec::from_iter(lowered.map(|(name, _)| name.as_str()));
    if lowered.is_empty() || log_bytes.is_some_and(|it| it < QUIET_LOG_BYTES) {
        return Ok(());
    }
    Err(ClusterError::config(format!(
        "nothing has been changed, as the upgrade lowers the quotas of these members from 8 to 2 MiB a second: \
         {}. Give each that needs more its own with `govern set-quota`, as docs/operate/sizing.md says, and \
         then add --lower-quotas.",
        lowered.join(", ")
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_upgrade_lowers_no_quota_that_was_just_given() {
        assert_eq!(as_chosen(Quota::UNNAMED).upgraded().bytes_per_s, Quota::UNNAMED.bytes_per_s);
        assert_eq!(as_chosen(Quota::default()), Quota::default());
    }

    #[test]
    fn a_ledger_that_may_have_a_busy_member_must_choose_its_quotas_at_the_upgrade() {
        let small = ("small".to_owned(), Quota::new(1, 10_000).upgraded());
        let changed = [small.clone(), ("usual".to_owned(), Quota::UNNAMED.upgraded())];
        for log_bytes in [None, Some(QUIET_LOG_BYTES)] {
            let refusal = check_chosen(&changed, log_bytes).unwrap_err().message;
            assert!(refusal.contains(": usual.") && refusal.contains("--lower-quotas"));
        }
        assert!(check_chosen(&changed, Some(QUIET_LOG_BYTES - 1)).is_ok());
        assert!(check_chosen(&[small], None).is_ok());
    }
}
