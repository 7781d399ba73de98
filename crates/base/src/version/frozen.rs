//! Types as an earlier format encoded them. Each crate keeps its own in `legacy/vN.rs`.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::version::Version;

/// A copy of a type from before it changed. It is never edited again.
pub trait Frozen: Serialize + DeserializeOwned {
    /// The last format that has this form.
    const LAST: Version;
    type Today: Serialize + DeserializeOwned;

    fn thaw(self) -> Self::Today;

    /// It must lose nothing of a value that a protocol up to [`Self::LAST`] allows.
    fn freeze(today: &Self::Today) -> Self;

    /// Reads `bytes` in the form of `version`, which must come from the object that holds them.
    fn decode(version: Version, bytes: &[u8]) -> Option<Self::Today> {
        match version <= Self::LAST {
            true => postcard::from_bytes(bytes).ok().map(Self::thaw),
            false => postcard::from_bytes(bytes).ok(),
        }
    }

    /// Writes `today` in the form of `version`, without a mark.
    fn encode(version: Version, today: &Self::Today) -> Vec<u8> {
        let encoded = match version <= Self::LAST {
            true => postcard::to_stdvec(&Self::freeze(today)),
            false => postcard::to_stdvec(today),
        };
        encoded.expect("a stored type is plain data")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, serde::Deserialize)]
    struct Single(u8);

    impl Frozen for Single {
        const LAST: Version = Version(4);
        type Today = (u8, Option<u8>);

        fn thaw(self) -> Self::Today {
            (self.0, None)
        }

        fn freeze(today: &Self::Today) -> Self {
            Self(today.0)
        }
    }

    #[test]
    fn a_value_is_written_and_read_in_the_form_of_the_given_version() {
        assert_eq!(Single::encode(Version(4), &(7, None)), [7]);
        assert_eq!(Single::decode(Version(4), &[7]), Some((7, None)));
        assert_eq!(Single::encode(Version(5), &(7, Some(8))), [7, 1, 8]);
        assert_eq!(Single::decode(Version(5), &[7, 1, 8]), Some((7, Some(8))));
        assert_eq!(Single::decode(Version(5), &[7]), None);
    }
}
