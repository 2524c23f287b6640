//! What each line gets of a bottleneck that all of them overload. The builder's turns and the gateways' windows both follow it.

use flotilla_protocol::rpc::builder::LineId;

/// One part in this many, beside the common line, for any line that is not overloaded.
pub const USUAL_PARTS: u32 = 3;

/// The same for one that is. A storm leaves five sixths to the common line. A family is no storm: in a general surge it
/// is only the commonest kind of traffic, such as all cross-chain payments.
pub fn parts(line: LineId) -> u32 {
    match line {
        LineId::Common | LineId::Priority => 2,
        _ if is_family(line) => USUAL_PARTS,
        LineId::Own(_) | LineId::Overflow => 6,
    }
}

/// How much it gets for each unit that the common line does.
pub fn weight(line: LineId) -> f64 {
    f64::from(parts(line) - 1).recip()
}

/// The same, whatever the line's own wait. A storm's calls may be slow of their own making.
pub fn sure_weight(line: LineId) -> f64 {
    if line == LineId::Priority || is_family(line) { weight(line) } else { 0.0 }
}

pub fn is_family(line: LineId) -> bool {
    matches!(line, LineId::Own(lane) if lane == lane.family())
}
