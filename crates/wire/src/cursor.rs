//! A point in the agreed order that a program can store.

use std::fmt;
use std::str::FromStr;

/// Identifies an event, or a point between two events, across restarts of the cluster.
///
/// Its text is the generation as 16 hexadecimal digits, `-`, and the position in decimal.
///
/// ```
/// # use ordercast_wire::cursor::Cursor;
/// let cursor = Cursor { generation: 0xb791, position: 42 };
/// assert_eq!(cursor.to_string(), "000000000000b791-42");
/// assert_eq!("000000000000b791-42".parse(), Ok(cursor));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cursor {
    /// Identifies the order that `position` belongs to. Generations have no order among themselves.
    pub generation: u64,
    pub position: u64,
}

/// A text is not a [`Cursor`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a cursor, expected 16 lower-case hexadecimal digits, '-' and a position, as in 000000000000b791-42"
)]
pub struct ParseCursorError(String);

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{}", self.generation, self.position)
    }
}

impl FromStr for Cursor {
    type Err = ParseCursorError;

    /// Ignores whitespace around the text, such as the line ending of a file.
    fn from_str(text: &str) -> Result<Self, ParseCursorError> {
        let text = text.trim();
        let parse_fields = |(generation, position): (&str, &str)| {
            Some(Self { generation: u64::from_str_radix(generation, 16).ok()?, position: position.parse().ok()? })
        };
        let cursor = text.split_once('-').and_then(parse_fields);
        cursor.filter(|cursor| cursor.to_string() == text).ok_or_else(|| ParseCursorError(text.to_owned()))
    }
}

impl serde::Serialize for Cursor {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
