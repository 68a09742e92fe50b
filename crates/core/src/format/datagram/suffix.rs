//! The optional end of a message that builds without a common protocol version exchange.

use serde::{Deserialize, Deserializer, Serialize};

/// The last field of a message. Earlier builds ignore it, and their messages decode with the default value.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[serde(transparent)]
pub(crate) struct Suffix<T>(pub T);

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Suffix<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::datagram::append_encoded;

    #[test]
    fn message_decodes_with_and_without_its_suffix() {
        let mut bytes = Vec::new();
        append_encoded(&mut bytes, &(7u8, Suffix(Some(400usize))));
        let decode_suffix = |bytes| postcard::from_bytes::<(u8, Suffix<Option<usize>>)>(bytes).unwrap().1.0;
        assert_eq!([&bytes[..], &bytes[..1]].map(decode_suffix), [Some(400), None]);
        assert_eq!(postcard::from_bytes(&bytes), Ok(7u8));
    }
}
