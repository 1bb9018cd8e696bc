//! An edit that is built, and not written.

use stillpoint_api::Result;

use super::{Claims, Edit, Store};

impl Store {
    /// What `build` would answer as of now, for work that must come between a check and its write.
    pub async fn rehearse<T>(&self, build: impl FnOnce(&mut Edit) -> Result<T>) -> Result<T> {
        self.sync().await?;
        build(&mut Edit::new(&self.view(), &Claims::default()))
    }
}
