//! The names of parties and instruments are for participants and governors. No other role may be given one.

use std::io::{self, Read};

use aho_corasick::AhoCorasick;

use crate::check::{Breach, Findings, is_distinctive};
use crate::trace::World;

/// Of a larger directory, this many names are searched for, evenly spread over it.
const MOST_SEARCHED: usize = 4096;
/// Fewer bytes may stand next to a member's name by chance.
const LEAST_OWN_BYTES: usize = 6;

pub(super) struct Names {
    names: Vec<String>,
    finder: AhoCorasick,
}

impl Names {
    /// Those that could not be there by chance, or as part of the roster.
    pub fn of(world: &World) -> Self {
        let parties = world.parties().iter().map(|it| it.name.as_str());
        let all = parties.chain(world.instruments().iter().map(|it| it.name.as_str()));
        let step = all.clone().count().div_ceil(MOST_SEARCHED).max(1);
        let is_like_a_members = |name: &str| {
            world.participants().iter().map(|it| it.name.as_str()).any(|member| {
                member.contains(name)
                    || name.contains(member) && name.len() < member.len() + LEAST_OWN_BYTES
            })
        };
        let telling =
            all.step_by(step).filter(|it| is_distinctive(it.as_bytes()) && !is_like_a_members(it));
        let names = Vec::from_iter(telling.map(str::to_owned));
        Self { finder: AhoCorasick::new(&names).expect("they are few and short"), names }
    }

    /// The first name in the `source` that is not within one of the `allowed`, as a finding.
    pub fn search(&self, place: &str, source: impl Read, allowed: &[&str]) -> io::Result<Findings> {
        let mut findings = Findings::default();
        for found in self.finder.stream_find_iter(source) {
            let name = &self.names[found?.pattern()];
            if !allowed.iter().any(|it| it.contains(name)) {
                findings.add(Breach::LeakedCanary, format_args!("{place} has the name {name}"));
                break;
            }
        }
        Ok(findings)
    }
}
