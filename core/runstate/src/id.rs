//! Random 128-bit names.

const AUTOMATIC: &str = "auto.";

/// A request id for one call of a caller who chose none. Nobody repeats it hours later, so a guest
/// does not keep it that long, and can take any number.
pub fn automatic_id(random: u128) -> String {
    format!("{AUTOMATIC}{random:032x}")
}

/// Whether it has the form of an [`automatic_id`].
pub fn is_automatic_id(id: &str) -> bool {
    id.strip_prefix(AUTOMATIC).is_some_and(|digits| digits.parse::<DeliveryId>().is_ok())
}

/// Defines a 128-bit id that is written as 32 hex digits.
#[doc(hidden)]
#[macro_export]
macro_rules! opaque_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        #[serde(into = "String", try_from = "String")]
        pub struct $name(pub u128);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{:032x}", self.0)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{:x}", self.0)
            }
        }

        impl std::str::FromStr for $name {
            type Err = &'static str;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let well_formed = text.len() == 32 && text.bytes().all(|b| b.is_ascii_hexdigit());
                let value = u128::from_str_radix(text, 16).ok().filter(|_| well_formed);
                value.map(Self).ok_or("an id is 32 hex digits")
            }
        }

        impl TryFrom<String> for $name {
            type Error = &'static str;

            fn try_from(text: String) -> Result<Self, Self::Error> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(id: $name) -> String {
                id.to_string()
            }
        }
    };
}

opaque_id! {
    /// Names one attempt to move a guest.
    AttemptId
}

opaque_id! {
    /// Names one trip of a request. A retry keeps the request id and takes a new delivery id.
    DeliveryId
}

/// A caller's own name for a try may reach several daemons, and each must be able to withdraw its
/// trip alone. So such a try is a *group*, whose trips share the upper half of their ids.
impl DeliveryId {
    /// Withdrawing this id withdraws every trip of the group.
    pub fn group(self) -> Self {
        Self(self.0 >> 64 << 64)
    }

    /// Whether it names a whole group.
    pub fn is_group(self) -> bool {
        self.0 != 0 && self == self.group()
    }

    /// One trip of this one's group.
    pub fn trip(self, random: u64) -> Self {
        Self(self.group().0 | u128::from(random.max(1)))
    }
}
