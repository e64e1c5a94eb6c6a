"""Linearizability of an object with two states, such as a name that is exclusively created and removed.

Each change is delayed until a deadline forces it, and then the pending one with the earliest deadline is
used. That order exists whenever any valid order does.
"""

import math
from dataclasses import dataclass

from call_log import Call


@dataclass(slots=True, eq=False)
class ToggleStep:
    """A call that needs `required_state`, and inverts the state if `is_change`.

    A change with an infinite `deadline` need not take effect.
    """

    call: Call
    required_state: bool
    is_change: bool
    deadline: float


def find_impossible_steps(steps: list[ToggleStep]) -> list[ToggleStep]:
    """The initial state is False. After an impossible step the check continues from the step's state."""
    events = sorted([(step.call.start, False, step) for step in steps]
                    + [(step.deadline, True, step) for step in steps if step.deadline != math.inf],
                    key=lambda event: event[:2])
    state = False
    pending_changes: dict[bool, list[ToggleStep]] = {False: [], True: []}
    pending_reads: set[ToggleStep] = set()
    impossible_steps = []
    for _, is_deadline, step in events:
        own_changes = pending_changes[step.required_state]
        if not is_deadline:
            if step.is_change:
                own_changes.append(step)
            elif step.required_state != state:
                pending_reads.add(step)
        elif step in pending_reads or step in own_changes:
            if step.required_state != state:
                if changes := pending_changes[state]:
                    changes.remove(min(changes, key=lambda change: change.deadline))
                else:
                    impossible_steps.append(step)
            if step.is_change:
                own_changes.remove(step)
            state = step.required_state != step.is_change
            pending_reads.clear()
    return impossible_steps
