//! Traces a frame apart from its caller's: in one piece, or in one from each [join](crate::calls::Split) to the next.

use super::{
    Tracer, Unsupported,
    call::{Callee, Ending, Message},
    frame::Frame,
    memory::{Memory, Returned},
    meter::Meter,
    single::{CallResult, Single, params},
};
use crate::{
    calls::{End, Entry, Grain, JoinId, Place, Site, Stack},
    program::{Byte, Reg},
};
use alloy_primitives::U256;
use revm::bytecode::Bytecode;
use std::ops::ControlFlow;

/// Of a frame's [parameters](crate::calls::Params).
const PARAM_BITS: [usize; 6] = [256, 256, 160, 160, 256, 64];

/// The frame of this run, where a trace starts.
struct Arrival {
    /// `None` at the frame's start.
    join: Option<(JoinId, Stack)>,
    pc: usize,
    /// The gas spent, the refund, and the stack. In the registers, these follow the parameters.
    carried: Vec<U256>,
    memory: Memory,
}

impl Tracer<'_, Single<'_, '_>> {
    /// The callee's parameters have the values of `message`'s.
    pub(super) fn trace_callee(
        &mut self,
        entry: Entry,
        input: &[u8],
        message: &Message,
        callee: &Callee,
    ) -> Result<CallResult, Unsupported> {
        let (grain, code) = (self.world.shared.split.grain(&entry), self.analyse(callee));
        let memory = match grain {
            Grain::Joined => Memory::real(&mut self.graph),
            _ => Memory::Traced(Vec::new()),
        };
        let mut arrival = Arrival { join: None, pc: 0, carried: Vec::new(), memory };
        loop {
            self.graph.budget.spend(input.len());
            let inlines = grain == Grain::Inlined;
            let mut tracer =
                Single::tracer(self.world.shared, input, inlines, self.merge_branches, self.graph.budget);
            let mut values = params(message).into_iter().map(|param| self.graph.value(param));
            let [chain, origin_chain, caller, target, value, gas] =
                PARAM_BITS.map(|bits| tracer.graph.given(values.next().expect("each has a length"), bits));
            let selector = if input.len() < 4 { 0 } else { 4 };
            let byte =
                |(at, byte): (u16, &u8)| if at < selector { Byte::Const(*byte) } else { Byte::Calldata(at) };
            let input = (0..).zip(input).map(byte).collect();
            let message = Message { chain, origin_chain, caller, target, value, gas, input, ..*message };

            let start = arrival.join.as_ref().map_or(Place::Start, |(id, _)| Place::Join(*id));
            let (frame, given) = tracer.resume(&message, arrival);
            let stop =
                tracer.run_piece(&entry, frame, &code).and_then(|stop| tracer.check_size().map(|()| stop));
            self.graph.budget.take_back(tracer.graph.budget);
            let (end, next) = stop.inspect_err(|why| {
                let finer = match grain {
                    Grain::Inlined if *why == Unsupported::TooLong => Grain::Apart,
                    Grain::Apart if tracer.has_run_too_far() => Grain::Joined,
                    _ => return,
                };
                tracer.world.shared.too_long.get_or_insert((entry, finer));
            })?;
            tracer.finish(entry, (start, given), end)?;
            match next {
                ControlFlow::Continue(next) => arrival = next,
                ControlFlow::Break(result) => return Ok(result),
            }
        }
    }

    /// Also gives the node that each of the first registers holds, unless the join fixes that word.
    fn resume<'m>(&mut self, message: &'m Message, arrival: Arrival) -> (Frame<'m>, Vec<Option<Reg>>) {
        let (mut frame, mut given) =
            (Frame::new(message, arrival.memory), params(message).map(Some).to_vec());
        if frame.has_joins() {
            frame.returned = Returned::Kept;
        }
        let Some((_, stack)) = arrival.join else { return (frame, given) };
        let [spent, refund] = [0, 1].map(|at| self.graph.given(arrival.carried[at], 64));
        given.extend([Some(spent), Some(refund)]);
        (frame.meter, frame.cursor.pc) = (Meter::having_spent(message.gas, spent, refund), arrival.pc);
        for (fixed, value) in stack.iter().zip(&arrival.carried[2..]) {
            let variable = *given.push_mut(fixed.is_none().then(|| self.graph.given(*value, 256)));
            frame.cursor.stack.push(variable.unwrap_or_else(|| self.graph.constant(*value)));
        }
        (frame, given)
    }

    /// Runs to the frame's end, or to a join.
    fn run_piece(
        &mut self,
        entry: &Entry,
        mut frame: Frame,
        code: &Bytecode,
    ) -> Result<(End, ControlFlow<CallResult, Arrival>), Unsupported> {
        if let Some(ending @ Ending { outcome, .. }) = self.run_frame(&mut frame, code)? {
            let shape = self.shape_of(&ending);
            let gas = [shape.spent, shape.refund].map(|reg| self.graph.value(reg));
            return Ok((
                End::Return(shape),
                ControlFlow::Break((outcome, self.concrete(&ending.output)?, gas)),
            ));
        }
        frame.settle(&mut self.graph)?;
        let (Frame { cursor, mut meter, memory, .. }, graph) = (frame, &mut self.graph);
        meter.charge(cursor.gas);
        let gas = [meter.spent(graph), meter.refund];
        let known = Vec::from_iter(cursor.stack.iter().map(|word| graph.known(*word)));
        let returns = known.iter().flatten().filter_map(|word| super::cursor::destination(code, *word).ok());
        let site = Site { pc: cursor.pc, height: known.len(), returns: returns.collect() };
        let (id, stack) = self.world.shared.split.join(entry, site, known).ok_or(Unsupported::TooLong)?;

        let words = || gas.iter().chain(&cursor.stack).copied();
        let places = (PARAM_BITS.len() as Reg..).zip([None; 2].iter().chain(&stack));
        let moves =
            words().zip(places).filter(|(_, (_, fixed))| fixed.is_none()).map(|(from, (to, _))| (from, to));
        let (end, carried) =
            (End::Join(id, moves.collect()), words().map(|word| graph.value(word)).collect());
        Ok((end, ControlFlow::Continue(Arrival { join: Some((id, stack)), pc: cursor.pc, carried, memory })))
    }
}
