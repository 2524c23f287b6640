//! The values of the `Sec-WebSocket-Extensions` header.

pub const OFFER: &str = "permessage-deflate";
/// Each request stands alone, so a server keeps nothing between them.
pub const ACCEPTANCE: &str = "permessage-deflate; client_no_context_takeover";

/// Whether [`ACCEPTANCE`] answers one of these offers. One that limits the server's window would gain little.
pub fn is_acceptable(offers: &str) -> bool {
    offers.split(',').any(|offer| {
        let mut names =
            offer.split(';').map(|item| item.split_once('=').map_or(item, |(name, _)| name).trim());
        names.next() == Some(OFFER)
            && names.all(|name| matches!(name, "client_no_context_takeover" | "client_max_window_bits"))
    })
}

#[test]
fn only_an_offer_that_leaves_the_servers_window_alone_is_taken() {
    for (offers, expected) in [
        ("permessage-deflate", true),
        ("permessage-deflate; client_max_window_bits", true),
        ("other, permessage-deflate;client_max_window_bits=10", true),
        ("permessage-deflate; server_max_window_bits=10, permessage-deflate", true),
        ("permessage-deflate; server_max_window_bits=10", false),
        ("permessage-deflate; server_no_context_takeover", false),
        ("x-webkit-deflate-frame", false),
        ("", false),
    ] {
        assert_eq!(is_acceptable(offers), expected, "{offers}");
    }
}
