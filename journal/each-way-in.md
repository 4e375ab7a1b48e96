# Each way in
