//! What depends on whether a reply reaches its connection.

/// Goes with a reply that moves a stream on. Dropping it, as whatever discards the reply does, reports the loss.
pub struct Delivery(Option<Box<dyn FnOnce(bool) + Send + Sync>>);

impl Delivery {
    /// `settle` is told whether the whole reply was handed to the transport.
    pub fn new(settle: impl FnOnce(bool) + Send + Sync + 'static) -> Self {
        Self(Some(Box::new(settle)))
    }

    pub fn confirm(mut self) {
        self.0.take().into_iter().for_each(|settle| settle(true));
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|settle| settle(false));
    }
}
