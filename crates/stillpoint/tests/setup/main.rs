//! Tests on clusters that are formed as an operator forms them.

mod joining;
mod released;
mod revoking;
mod site;
