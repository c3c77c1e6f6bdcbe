# Where an audience subscriber's time goes
