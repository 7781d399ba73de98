//! The sizes of caches, windows and allowances, which the simulator shrinks so that a small run crosses them.
//!
//! No node ever sets a [`Scale`], so in production each bound is its usual size.

use std::cell::Cell;

thread_local! {
    static SCALE: Cell<Scale> = const { Cell::new(Scale::USUAL) };
}

/// A size, and the least at which every promise must still hold.
#[derive(Clone, Copy)]
pub struct Bound {
    kind: Kind,
    usual: usize,
    least: usize,
}

#[derive(Clone, Copy)]
enum Kind {
    Cache,
    Window,
    Allowance,
}

/// For each kind of bound, how many times its least size it has. With `None` it has its usual size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scale {
    pub caches: Option<usize>,
    pub windows: Option<usize>,
    pub allowances: Option<usize>,
}

impl Bound {
    /// How much is remembered of what can be read again. No row or message depends on it.
    pub const fn cache(usual: usize, least: usize) -> Self {
        Self { kind: Kind::Cache, usual, least }
    }

    /// How much is queued, or done at once. What is beyond it only comes later.
    pub const fn window(usual: usize, least: usize) -> Self {
        Self { kind: Kind::Window, usual, least }
    }

    /// How much is stored for another member. Rows depend on it, so it is the same at every node.
    pub const fn allowance(usual: usize, least: usize) -> Self {
        Self { kind: Kind::Allowance, usual, least }
    }

    #[inline]
    pub fn get(self) -> usize {
        let scale = SCALE.get();
        let times = match self.kind {
            Kind::Cache => scale.caches,
            Kind::Window => scale.windows,
            Kind::Allowance => scale.allowances,
        };
        times.map_or(self.usual, |times| self.usual.min(times * self.least))
    }
}

impl Scale {
    pub const USUAL: Self = Self { caches: None, windows: None, allowances: None };

    /// It holds on this thread until `work` returns or panics.
    pub fn during<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Scale);
        impl Drop for Restore {
            fn drop(&mut self) {
                SCALE.set(self.0);
            }
        }
        let _restore = Restore(SCALE.replace(self));
        work()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scale_shrinks_only_its_kinds_and_only_while_it_lasts() {
        let bounds = [Bound::cache(100, 2), Bound::window(100, 2), Bound::allowance(100, 60)];
        let scale = Scale { caches: Some(3), windows: None, allowances: Some(2) };
        assert_eq!(scale.during(|| bounds.map(Bound::get)), [6, 100, 100]);
        assert!(std::panic::catch_unwind(|| scale.during(|| panic!("a run fails"))).is_err());
        assert_eq!(bounds.map(Bound::get), [100; 3]);
    }
}
