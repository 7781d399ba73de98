//! The forms of format 4. They never change.

use base::version::{Frozen, Version};
use serde::{Deserialize, Serialize};
use store::lsm::RunHead;
use stream::Timestamp;

use crate::catalog::{self, PartList};
use crate::names;

pub const VERSION: Version = Version(4);

/// A catalog's name, as a store's label has it.
#[derive(Serialize, Deserialize)]
pub struct Name {
    replica: u8,
    offset: Timestamp,
    hash: [u8; 20],
    key_epoch: u32,
}

impl Frozen for Name {
    const LAST: Version = VERSION;
    type Today = names::Name;

    fn thaw(self) -> names::Name {
        let Self { replica, offset, hash, key_epoch } = self;
        names::Name { replica, offset, hash, key_epoch, version: VERSION }
    }

    fn freeze(&names::Name { replica, offset, hash, key_epoch, .. }: &names::Name) -> Self {
        Self { replica, offset, hash, key_epoch }
    }
}

/// A label has no mark. It is one name, and then a list of earlier ones if the replica made that backup.
pub fn write_label(tip: &names::Name, earlier: Option<&[names::Name]>) -> Vec<u8> {
    let tip = Name::encode(VERSION, tip);
    let Some(earlier) = earlier else { return tip };
    postcard::to_extend(&Vec::from_iter(earlier.iter().map(Name::freeze)), tip)
        .expect("a name is plain data")
}

pub fn read_label(label: &[u8]) -> Option<(names::Name, Option<Vec<names::Name>>)> {
    let (tip, rest) = postcard::take_from_bytes::<Name>(label).ok()?;
    let earlier = postcard::from_bytes::<Vec<Name>>(rest).ok();
    Some((tip.thaw(), earlier.map(|names| names.into_iter().map(Name::thaw).collect())))
}

/// A part is named for its contents alone.
pub fn part_name(replica: u8, hash: names::Hash) -> names::PartName {
    names::PartName { replica, hash, version: VERSION, suffix: None }
}

#[derive(Serialize, Deserialize)]
pub struct Catalog {
    ceiling: Timestamp,
    anchor: Timestamp,
    heads: Vec<RunHead>,
}

impl Frozen for Catalog {
    const LAST: Version = VERSION;
    type Today = catalog::Catalog;

    fn thaw(self) -> catalog::Catalog {
        let Self { ceiling, anchor, heads } = self;
        catalog::Catalog {
            needs: catalog::Needs { ceiling, anchor },
            runs: heads.into_iter().map(|head| (head, PartList::Inline(Vec::new()))).collect(),
            earlier: Vec::new(),
            nonce: names::Nonce::default(),
        }
    }

    fn freeze(catalog::Catalog { needs, runs, .. }: &catalog::Catalog) -> Self {
        let heads = runs.iter().map(|(head, _)| head.clone()).collect();
        Self { ceiling: needs.ceiling, anchor: needs.anchor, heads }
    }
}
