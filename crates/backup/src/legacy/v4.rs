//! The forms of format 4. They never change.

use serde::{Deserialize, Serialize};
use shell::version::{Frozen, Version};
use stream::Timestamp;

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
