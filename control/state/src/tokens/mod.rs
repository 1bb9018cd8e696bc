//! Makes and revokes tokens, in one book in the ledger. Hosts carry it in the signed record.

pub mod book;
pub mod records;

pub use self::book::TokenBook;
pub use self::records::Records;
