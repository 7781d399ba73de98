//! Until format 8, a party's second role took a revision only with a hold, and was retimed only if it had a date itself.

use base::version::Feature;

use crate::Notice;
use crate::core::Step;
use crate::core::instruction::terms::Terms;

impl Step<'_> {
    pub(crate) fn revises_as_second_role(&self, old: Terms, holds: bool) -> bool {
        self.context.protocol().allows(Feature::OrderedChanges)
            && holds
            && (old.controls.is_held || self.context.is_live())
    }
}

pub(crate) fn has_date(notice: &Notice) -> bool {
    match notice {
        Notice::ControlledInstruction { controls, .. }
        | Notice::CoordinatedInstruction { controls, .. }
        | Notice::CoordinationUntil { controls, .. } => {
            controls.settle_on.or(controls.until.date()).is_some()
        }
        _ => false,
    }
}
