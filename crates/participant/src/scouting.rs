//! What the scout reads: all that a look at each of a page's instructions will.

use store::StoreError;

use crate::State;
use crate::matching::MatchState;
use crate::state::schema::POSITION;

/// Reads the wanted page, if one is wanted. It gives up once `is_over`.
pub fn read_ahead(state: &State, is_over: impl Fn() -> bool) -> Result<(), StoreError> {
    let (db, context) = state.view();
    let now = POSITION.get(&*db, &())?.map(|it| it.1.offset).unwrap_or_default();
    state.scout.visit_page(&*db, |case| {
        let open = if is_over() { None } else { MatchState::read(&*db, case)? };
        open.map_or(Ok(()), |it| it.assess(&*db, &context, true, now).map(drop))
    })
}
